//! Takes an answer for a bucket's only if it is what S3 says to that request. Any other is an error.
//!
//! The client goes by the status alone, and reads any XML or HTML as a listing. So a proxy's page would
//! pass for an empty folder, a stored file or a missing one, and a cut listing for the whole. A file's
//! contents need no check here, since they are sealed.

use std::sync::Arc;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use reqwest::header::AUTHORIZATION;
use reqwest::{Method, StatusCode, Url};
use serde::Deserialize;

use super::signing::Signer;

#[derive(Debug)]
pub(super) struct CheckingConnector(pub Arc<Signer>);

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(CheckingClient { client, signer: self.0.clone() }))
    }
}

#[derive(Debug)]
struct CheckingClient {
    client: HttpClient,
    signer: Arc<Signer>,
}

#[async_trait]
impl HttpService for CheckingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let asked = Asked::of(&request);
        let response = self.signer.send(&self.client, request).await?;
        let status = response.status();
        let Some(asked) = asked.filter(|it| it.needs_proof(status)) else { return Ok(response) };
        let (head, body) = response.into_parts();
        let body = body.bytes().await?;
        asked.check(status, &body).map_err(|why| HttpError::new(HttpErrorKind::Decode, why))?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

enum Asked {
    Get,
    List { prefix: String },
    Put,
    Delete,
}

/// By its root element.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Answer {
    ListBucketResult {
        prefix: Option<String>,
        is_truncated: bool,
        #[serde(default)]
        next_continuation_token: String,
    },
    DeleteResult {},
    Error {
        code: String,
    },
}

#[derive(Debug, PartialEq, thiserror::Error)]
enum BadAnswer {
    #[error("the answer, {0}, is not one that S3 gives. A proxy may have sent it")]
    Foreign(StatusCode),
    #[error("the listing is cut short, and gives no continuation token")]
    Cut,
    #[error("the listing is of another folder")]
    OtherFolder,
}

impl Asked {
    /// `None` for a request for keys, which is not signed and does not go to the bucket.
    fn of(request: &HttpRequest) -> Option<Self> {
        request.headers().get(AUTHORIZATION)?;
        let url = Url::parse(&request.uri().to_string()).ok();
        let parameter = |name| url.as_ref()?.query_pairs().find(|it| it.0 == name);
        Some(match *request.method() {
            Method::GET if parameter("list-type").is_some() => {
                Self::List { prefix: parameter("prefix").unwrap_or_default().1.into() }
            }
            Method::GET => Self::Get,
            Method::PUT => Self::Put,
            _ => Self::Delete,
        })
    }

    fn needs_proof(&self, status: StatusCode) -> bool {
        status == StatusCode::NOT_FOUND || status.is_success() && !matches!(self, Self::Get)
    }

    fn check(&self, status: StatusCode, body: &[u8]) -> Result<(), BadAnswer> {
        let is_proven = match (self, quick_xml::de::from_reader(body).ok()) {
            (_, answer) if status == StatusCode::NOT_FOUND => {
                matches!(answer, Some(Answer::Error { code }) if code == "NoSuchKey" || code == "NoSuchBucket")
            }
            (
                Self::List { prefix: asked },
                Some(Answer::ListBucketResult { prefix, is_truncated, next_continuation_token }),
            ) => {
                if is_truncated && next_continuation_token.is_empty() {
                    return Err(BadAnswer::Cut);
                }
                if prefix.is_some_and(|it| it.trim() != asked.trim()) {
                    return Err(BadAnswer::OtherFolder);
                }
                true
            }
            (Self::Put, _) => body.trim_ascii().is_empty(),
            // The client reads an error under a 200 by itself.
            (Self::Delete, Some(Answer::DeleteResult {} | Answer::Error { .. })) => true,
            _ => false,
        };
        if is_proven { Ok(()) } else { Err(BadAnswer::Foreign(status)) }
    }
}
