//! Signs a bucket's requests by the store's own clock, if this machine's is wrong.
//!
//! S3 refuses a request whose time is 15 minutes off. A cluster bears a wrong clock, and that node's shards
//! must still be shipped. The client has no way to be given a time, so this signs its request over again.

use std::sync::OnceLock;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use chrono::{DateTime, TimeDelta, Utc};
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Url;
use reqwest::header::{AUTHORIZATION, DATE};
use ring::{digest, hmac};

/// Every store bears this much, in seconds.
const TOLERANCE: i64 = 60;

const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const TIME_HEADER: &str = "x-amz-date";
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

#[derive(Debug, Default)]
pub(super) struct Signer {
    keys: OnceLock<AwsCredentialProvider>,
    /// How many seconds the store's clock was ahead of this one, when it last refused a request for that.
    lead: AtomicI64,
}

impl Signer {
    pub fn use_keys(&self, keys: &AwsCredentialProvider) {
        self.keys.get_or_init(|| keys.clone());
    }

    /// Sends a refused request once more, if the refusal shows that it bore the wrong time.
    pub async fn send(
        &self,
        client: &HttpClient,
        request: HttpRequest,
    ) -> Result<HttpResponse, HttpError> {
        // A request for keys is not signed.
        if !request.headers().contains_key(AUTHORIZATION) {
            return client.execute(request).await;
        }
        let lead = self.lead.load(Relaxed);
        let response = client.execute(self.signed(request.clone(), lead).await).await?;
        match lead_of(&response) {
            Some(found)
                if response.status().is_client_error() && (found - lead).abs() > TOLERANCE =>
            {
                self.lead.store(found, Relaxed);
                client.execute(self.signed(request, found).await).await
            }
            _ => Ok(response),
        }
    }

    /// If it cannot, the request goes as it is, and the store says what is wrong.
    async fn signed(&self, request: HttpRequest, lead: i64) -> HttpRequest {
        let Some(keys) = self.keys.get().filter(|_| lead.abs() > TOLERANCE) else { return request };
        let (keys, time) = (keys.get_credential().await, Utc::now() + TimeDelta::seconds(lead));
        keys.ok().and_then(|keys| signed_at(request.clone(), &keys, time)).unwrap_or(request)
    }
}

fn lead_of(response: &HttpResponse) -> Option<i64> {
    let time = DateTime::parse_from_rfc2822(response.headers().get(DATE)?.to_str().ok()?).ok()?;
    Some(time.timestamp() - Utc::now().timestamp())
}

/// AWS's signature version 4, over the headers and for the region that the client chose.
fn signed_at(
    mut request: HttpRequest,
    keys: &AwsCredential,
    time: DateTime<Utc>,
) -> Option<HttpRequest> {
    let time = time.format("%Y%m%dT%H%M%SZ").to_string();
    request.headers_mut().insert(TIME_HEADER, time.parse().ok()?);
    if let Some(token) = &keys.token {
        request.headers_mut().insert("x-amz-security-token", token.parse().ok()?);
    }
    let header = |name: &str| request.headers().get(name)?.to_str().ok();
    let (scope, rest) = header(AUTHORIZATION.as_str())?.split_once(", SignedHeaders=")?;
    let (region, names) = (scope.rsplit('/').nth(2)?, rest.split(',').next()?);
    let url = Url::parse(&request.uri().to_string()).ok()?;
    let line = |name| {
        let value = if name == "host" { url.authority() } else { header(name)?.trim() };
        Some(format!("{name}:{value}\n"))
    };
    let headers: String = names.split(';').map(line).collect::<Option<_>>()?;
    let encode = |text: &str| utf8_percent_encode(text, RESERVED).to_string();
    let mut pairs = Vec::from_iter(url.query_pairs().map(|it| [encode(&it.0), encode(&it.1)]));
    pairs.sort();
    let query = Vec::from_iter(pairs.iter().map(|pair| pair.join("="))).join("&");
    let (method, body) = (request.method().as_str(), header("x-amz-content-sha256")?);
    let canonical = [method, url.path(), &query, &headers, names, body].join("\n");

    let scope = [time.split('T').next()?, region, "s3", "aws4_request"];
    let request_digest = hex(digest::digest(&digest::SHA256, canonical.as_bytes()).as_ref());
    let text = [ALGORITHM, &time, &scope.join("/"), &request_digest].join("\n");
    let sign = |key: Vec<u8>, text: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes()).as_ref().to_vec()
    };
    let key = scope.into_iter().fold(format!("AWS4{}", keys.secret_key).into_bytes(), sign);
    let (id, scope, signature) = (&keys.key_id, scope.join("/"), hex(&sign(key, &text)));
    let authorization = format!(
        "{ALGORITHM} Credential={id}/{scope}, SignedHeaders={names}, Signature={signature}"
    );
    request.headers_mut().insert(AUTHORIZATION, authorization.parse().ok()?);
    Some(request)
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[cfg(test)]
mod tests {
    use chrono::NaiveDateTime;
    use object_store::aws::AwsAuthorizer;

    use super::*;

    #[test]
    fn at_the_clients_own_time_the_signature_is_the_clients() {
        let [key_id, secret_key] = ["id", "secret"].map(String::from);
        let keys = AwsCredential { key_id, secret_key, token: Some("token".into()) };
        for url in [
            "http://127.0.0.1:9000/b/our%20roost/file",
            "https://s3.example:443/b?prefix=a+b%2F&list-type=2&continuation-token=%3D~",
            "https://s3.example/b?delete",
        ] {
            let mut request = HttpRequest::new("contents".to_owned().into());
            *request.uri_mut() = url.parse().unwrap();
            request.headers_mut().insert("if-none-match", "*".parse().unwrap());
            AwsAuthorizer::new(&keys, "s3", "eu-west-2").try_authorize(&mut request, None).unwrap();
            let time = request.headers()[TIME_HEADER].to_str().unwrap();
            let time = NaiveDateTime::parse_from_str(time, "%Y%m%dT%H%M%SZ").unwrap().and_utc();
            let later = signed_at(request.clone(), &keys, time + TimeDelta::days(1)).unwrap();
            assert_ne!(later.headers()[AUTHORIZATION], request.headers()[AUTHORIZATION]);
            assert_eq!(
                signed_at(later, &keys, time).unwrap().headers(),
                request.headers(),
                "{url}"
            );
        }
    }
}
