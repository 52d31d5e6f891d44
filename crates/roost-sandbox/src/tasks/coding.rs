//! Undoes the `Content-Encoding` of an answer to `fetch`, as the Fetch standard asks.

use std::io::{ErrorKind, Read};

use bytes::Bytes;
use flate2::CrcReader;
use flate2::bufread::{DeflateDecoder, GzDecoder, ZlibDecoder};
use http::header::{CONTENT_ENCODING, CONTENT_LENGTH};
use http::{Response, StatusCode};
use roost_sdk::limits::RESULT_BYTES;

const MAX_CODINGS: usize = 3;
const ZLIB_METHOD: u8 = 8;
const GZIP_MAGIC: &[u8] = b"\x1f\x8b";
/// Ends a deflate stream that its writer has flushed, and not finished.
const FLUSH_MARK: &[u8] = b"\0\0\xff\xff";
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

/// The headers then describe the decoded body, so a route can pass both on. An answer that cannot be
/// decoded is left as it came: its status still counts, and a route can still pass it on. `body.js`
/// refuses to read it as text.
pub fn decode(mut response: Response<Bytes>) -> Response<Bytes> {
    let lines = response.headers().get_all(CONTENT_ENCODING).into_iter();
    let names = lines.flat_map(|line| line.as_bytes().split(|&byte| byte == b','));
    let codings = names.map(Coding::named).collect::<Option<Vec<_>>>().unwrap_or_default();
    // A range counts the encoded bytes.
    let is_whole = response.status() != StatusCode::PARTIAL_CONTENT && !response.body().is_empty();
    let undo = |body: Bytes, coding: Coding| coding.undo(&body);
    if is_whole
        && (1..=MAX_CODINGS).contains(&codings.len())
        && let Some(body) = codings.into_iter().try_rfold(response.body().clone(), undo)
    {
        *response.body_mut() = body;
        response.headers_mut().remove(CONTENT_ENCODING);
        response.headers_mut().remove(CONTENT_LENGTH);
    }
    response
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

    fn undo(self, body: &[u8]) -> Option<Bytes> {
        let decoder: Box<dyn Read> = match self {
            Self::Identity => Box::new(body),
            Self::Gzip => return gunzip(body),
            Self::Deflate if body.first()? & 0x0f == ZLIB_METHOD => {
                Box::new(ZlibDecoder::new(body))
            }
            // Some servers leave zlib's wrapper out.
            Self::Deflate => Box::new(DeflateDecoder::new(body)),
            Self::Brotli => {
                Box::new(brotli_decompressor::Decompressor::new(body, BROTLI_BUFFER_BYTES))
            }
            Self::Zstd => {
                let mut decoder = zstd::Decoder::new(body).ok()?;
                decoder.window_log_max(ZSTD_WINDOW_LOG).ok()?;
                Box::new(decoder)
            }
        };
        let mut decoded = Vec::new();
        decoder.take(RESULT_BYTES as u64 + 1).read_to_end(&mut decoded).ok()?;
        (decoded.len() <= RESULT_BYTES).then(|| decoded.into())
    }
}

/// As browsers and Node.js do, this ignores what follows the last member, and lets that one lack its
/// end. Unlike them it refuses one that is cut within its data.
fn gunzip(mut rest: &[u8]) -> Option<Bytes> {
    let (mut decoded, is_flushed) = (Vec::new(), rest.ends_with(FLUSH_MARK));
    loop {
        GzDecoder::new(&mut rest).header()?;
        let room = RESULT_BYTES + 1 - decoded.len();
        let mut member = CrcReader::new(DeflateDecoder::new(&mut rest).take(room as u64));
        match member.read_to_end(&mut decoded) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof && is_flushed => {}
            Ok(bytes) if bytes < room => {}
            _ => return None,
        }
        let expected = [member.crc().sum(), member.crc().amount()].map(u32::to_le_bytes).concat();
        let trailer = rest.split_off(..expected.len().min(rest.len()))?;
        if !expected.starts_with(trailer) {
            return None;
        }
        if !rest.starts_with(GZIP_MAGIC) {
            return Some(decoded.into());
        }
    }
}
