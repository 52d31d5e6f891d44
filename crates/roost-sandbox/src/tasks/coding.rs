//! Undoes the `Content-Encoding` of an answer to `fetch`, as the Fetch standard asks.

use std::io::Read;

use bytes::Bytes;
use flate2::read::{MultiGzDecoder, ZlibDecoder};
use http::Response;
use http::header::{CONTENT_ENCODING, CONTENT_LENGTH};
use roost_sdk::limits::RESULT_BYTES;
use wasmtime::error::Context;
use wasmtime::{Result, ensure};

const MAX_CODINGS: usize = 3;
const BROTLI_BUFFER_BYTES: usize = 4096;
/// HTTP allows zstd a window of 8 MiB.
const ZSTD_WINDOW_LOG: u32 = 23;

#[derive(Clone, Copy)]
enum Coding {
    Identity,
    Gzip,
    Deflate,
    Brotli,
    Zstd,
}

/// The headers then describe the decoded body, so a route can pass both on. An answer with a coding
/// that is not known is left as it is.
pub fn decode(mut response: Response<Bytes>) -> Result<Response<Bytes>> {
    let lines = response.headers().get_all(CONTENT_ENCODING).into_iter();
    let names = lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b','));
    let codings = names.map(Coding::named).collect::<Option<Vec<_>>>().unwrap_or_default();
    if codings.is_empty() || response.body().is_empty() {
        return Ok(response);
    }
    ensure!(codings.len() <= MAX_CODINGS, "an answer has at most {MAX_CODINGS} codings");
    for coding in codings.into_iter().rev() {
        *response.body_mut() = coding.undo(response.body()).context("cannot decode the answer")?;
    }
    response.headers_mut().remove(CONTENT_ENCODING);
    response.headers_mut().remove(CONTENT_LENGTH);
    Ok(response)
}

impl Coding {
    fn named(name: &[u8]) -> Option<Self> {
        Some(match &name.trim_ascii().to_ascii_lowercase()[..] {
            b"identity" => Self::Identity,
            b"gzip" | b"x-gzip" => Self::Gzip,
            b"deflate" => Self::Deflate,
            b"br" => Self::Brotli,
            b"zstd" => Self::Zstd,
            _ => return None,
        })
    }

    fn undo(self, body: &[u8]) -> Result<Bytes> {
        let decoder: Box<dyn Read> = match self {
            Self::Identity => Box::new(body),
            Self::Gzip => Box::new(MultiGzDecoder::new(body)),
            Self::Deflate => Box::new(ZlibDecoder::new(body)),
            Self::Brotli => {
                Box::new(brotli_decompressor::Decompressor::new(body, BROTLI_BUFFER_BYTES))
            }
            Self::Zstd => {
                let mut decoder = zstd::Decoder::new(body)?;
                decoder.window_log_max(ZSTD_WINDOW_LOG)?;
                Box::new(decoder)
            }
        };
        let mut decoded = Vec::new();
        decoder.take(RESULT_BYTES as u64 + 1).read_to_end(&mut decoded)?;
        ensure!(decoded.len() <= RESULT_BYTES, "it has over {} MiB", RESULT_BYTES >> 20);
        Ok(decoded.into())
    }
}
