//! A store's files in an S3 bucket.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ClientOptions, Error, ObjectStore, ObjectStoreExt, PutMode};

use super::traffic::LONGEST_SILENCE;
use super::{Access, IfPresent, Listed, Listing};
use crate::moment::Moment;

/// A restore over a narrow link takes hours, and one broken connection must not end it.
const TRIES_PER_FILE: u32 = 4;

#[derive(Clone)]
pub(super) struct Bucket {
    client: Arc<dyn ObjectStore>,
    /// It has no read timeout, which would run all the while that a file is being sent.
    uploader: Arc<dyn ObjectStore>,
    prefix: Path,
    /// False in the simulator, which must not depend on the date.
    has_clock: bool,
}

impl Bucket {
    pub fn open(name: &str, prefix: &str, access: &Access) -> Result<Self> {
        let patient =
            ClientOptions::new().with_timeout_disabled().with_connect_timeout(LONGEST_SILENCE);
        let (wary, signer) = (patient.clone().with_read_timeout(LONGEST_SILENCE), Arc::default());
        Ok(Self {
            client: access.client(name, wary, &signer)?,
            uploader: access.client(name, patient, &signer)?,
            prefix: Path::parse(prefix)?,
            has_clock: true,
        })
    }

    pub fn in_memory() -> Self {
        let files = Arc::new(InMemory::new());
        Self { client: files.clone(), uploader: files, prefix: Path::default(), has_clock: false }
    }

    fn path(&self, name: &str) -> Path {
        self.prefix.parts().chain(Path::from(name).parts()).collect()
    }

    pub async fn get(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let mut tries = 1;
        loop {
            let body = match self.client.get(&self.path(name)).await {
                Err(Error::NotFound { .. }) => return Ok(None),
                found => found.map_err(flat)?.bytes().await,
            };
            match body {
                Err(_) if tries < TRIES_PER_FILE => tries += 1,
                body => return Ok(Some(body.map_err(flat)?.into())),
            }
        }
    }

    pub async fn put(&self, name: &str, contents: Bytes, if_present: IfPresent) -> Result<bool> {
        let mode = match if_present {
            IfPresent::Replace => PutMode::Overwrite,
            IfPresent::Keep => PutMode::Create,
        };
        match (
            self.uploader.put_opts(&self.path(name), contents.into(), mode.into()).await,
            if_present,
        ) {
            (Err(Error::AlreadyExists { .. }), IfPresent::Keep) => Ok(false),
            (put, _) => put.map(|_| true).map_err(flat),
        }
    }

    /// Returns whether the bucket gave the file a version, as one does that keeps deleted files.
    pub async fn put_with_version(&self, name: &str, contents: Bytes) -> Result<bool> {
        let put = self.uploader.put(&self.path(name), contents.into()).await.map_err(flat)?;
        Ok(put.version.is_some_and(|version| version != "null"))
    }

    pub async fn delete(&self, names: &[String]) -> Result<()> {
        let paths = Vec::from_iter(names.iter().map(|name| Ok(self.path(name))));
        let mut outcomes = self.client.delete_stream(stream::iter(paths).boxed());
        while let Some(outcome) = outcomes.next().await {
            if !matches!(outcome, Err(Error::NotFound { .. })) {
                outcome.map_err(flat)?;
            }
        }
        Ok(())
    }

    pub async fn list(&self, folder: &str) -> Result<Listing> {
        let found =
            self.client.list_with_delimiter(Some(&self.path(folder))).await.map_err(flat)?;
        let name = |path: &Path| path.filename().unwrap_or_default().to_owned();
        let files = found.objects.iter().map(|file| Listed {
            name: name(&file.location),
            bytes: file.size,
            written: match self.has_clock {
                true => Moment(file.last_modified.timestamp_micros().try_into().unwrap_or(0)),
                false => Moment::END,
            },
        });
        let folders = found.common_prefixes.iter().map(name).collect();
        Ok(Listing { files: files.collect(), folders })
    }
}

/// The library's errors spell out their causes but for the last, so a chain would repeat itself.
fn flat(error: Error) -> anyhow::Error {
    let (text, root) = (error.to_string(), anyhow::Error::new(error).root_cause().to_string());
    anyhow::Error::msg(if text.contains(&root) { text } else { format!("{text}: {root}") })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::Store;

    const PROXYS_PAGE: &str = "<html><body><h1>Back soon</h1></body></html>";
    const DELETED: &str = "<DeleteResult><Deleted><Key>f</Key></Deleted></DeleteResult>";

    fn store_at(server: &TcpListener) -> Store {
        let variable = |name: &str| match name {
            "AWS_CA_BUNDLE" => None,
            "AWS_ENDPOINT_URL_S3" => Some(format!("http://{}", server.local_addr().unwrap())),
            _ => Some("mock".to_owned()),
        };
        Store::open(&"s3://b".parse().unwrap(), &Access::from_variables(variable, None)).unwrap()
    }

    async fn next_request(server: &TcpListener) -> TcpStream {
        let mut lines = BufReader::new(server.accept().await.unwrap().0).lines();
        while !lines.next_line().await.unwrap().unwrap().is_empty() {}
        let connection = lines.into_inner().into_inner();
        connection.set_nodelay(true).unwrap();
        connection
    }

    async fn whole_request(server: &TcpListener) -> (String, Vec<u8>, TcpStream) {
        let (mut reader, mut head) =
            (BufReader::new(server.accept().await.unwrap().0), String::new());
        while reader.read_line(&mut head).await.unwrap() > 2 {}
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |it| it.parse().unwrap())];
        reader.read_exact(&mut body).await.unwrap();
        (head, body, reader.into_inner())
    }

    async fn begin_reply(connection: &mut TcpStream, bytes: usize) {
        let head = format!(
            "HTTP/1.1 200 OK\r\nContent-Length: {bytes}\r\nETag: 1\r\nConnection: close\r\n\
             Last-Modified: Tue, 05 Jan 2027 09:30:00 GMT\r\n\r\n"
        );
        connection.write_all(head.as_bytes()).await.unwrap();
    }

    /// A store whose server gives these answers in turn, whatever it is asked.
    async fn store_that_answers(status: u16, bodies: &[&str]) -> Store {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let head =
            format!("HTTP/1.1 {status} Any\r\nETag: 1\r\nConnection: close\r\nContent-Length:");
        let replies = bodies.iter().map(|body| format!("{head} {}\r\n\r\n{body}", body.len()));
        let (store, replies) = (store_at(&server), Vec::from_iter(replies));
        tokio::spawn(async move {
            for reply in replies.iter().cycle() {
                let mut connection = next_request(&server).await;
                connection.write_all(reply.as_bytes()).await.unwrap();
                _ = tokio::io::copy(&mut connection, &mut tokio::io::sink()).await;
            }
        });
        store
    }

    #[tokio::test]
    async fn a_listing_is_whole_or_an_error() {
        let page = |name: &str, rest: &str| {
            format!(
                "<?xml version=\"1.0\"?><ListBucketResult xmlns=\"s3\"><Contents><Key>f/{name}</Key>\
                 <Size>1</Size><LastModified>2027-01-05T09:30:00Z</LastModified></Contents>{rest}\
                 </ListBucketResult>"
            )
        };
        let [cut, ends] = [true, false].map(|it| format!("<IsTruncated>{it}</IsTruncated>"));
        let first = page("a", &format!("{cut}<NextContinuationToken>t</NextContinuationToken>"));
        let last = page("b", &format!("<Prefix>f/</Prefix>{ends}"));
        let list = async |pages: &[&str]| store_that_answers(200, pages).await.all_under("f").await;
        assert_eq!(list(&[&first, &last]).await.unwrap(), ["f/a", "f/b"]);
        for bad in [
            &page("b", &format!("{cut}<NextMarker>f/b</NextMarker>")),
            &page("b", &format!("{cut}<NextContinuationToken/>")),
            &page("b", &format!("<Prefix>g/</Prefix>{ends}")),
            &page("b", ""),
            &last[..last.len() - 20],
            PROXYS_PAGE,
            "",
        ] {
            assert!(list(&[bad]).await.is_err() && list(&[&first, bad]).await.is_err(), "{bad}");
        }
    }

    #[tokio::test]
    async fn a_proxys_page_passes_for_no_absence_upload_or_delete() {
        let no_such_key = "<Error><Code>NoSuchKey</Code></Error>";
        assert_eq!(store_that_answers(404, &[no_such_key]).await.get("f").await.unwrap(), None);
        store_that_answers(200, &[""]).await.put("f", Vec::new()).await.unwrap();
        for (status, body) in [(404, PROXYS_PAGE), (404, ""), (200, PROXYS_PAGE)] {
            let store = store_that_answers(status, &[body]).await;
            assert!(!matches!(store.get("f").await, Ok(None)));
            assert!(store.put("f", Vec::new()).await.is_err());
            assert!(store.delete(vec!["f".into()]).await.is_err());
        }
    }

    #[tokio::test]
    async fn a_bucket_that_refuses_the_largest_file_is_refused_and_one_with_versions_is_named() {
        async fn try_bucket(limit: usize, version: &'static str) -> Result<Vec<String>> {
            let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (store, mut file) = (store_at(&server), Vec::new());
            tokio::spawn(async move {
                loop {
                    let (head, body, mut connection) = whole_request(&server).await;
                    let (status, reply) = match head.split(' ').next().unwrap() {
                        "PUT" if body.len() > limit => (413, Vec::new()),
                        "PUT" => (200, std::mem::replace(&mut file, body)[..0].to_vec()),
                        "GET" => (200, file.clone()),
                        _ => (200, DELETED.into()),
                    };
                    let head = format!(
                        "HTTP/1.1 {status} Any\r\nETag: 1\r\nConnection: close\r\n\
                         x-amz-version-id: {version}\r\nContent-Length: {}\r\n\r\n",
                        reply.len()
                    );
                    connection.write_all(&[head.as_bytes(), &reply].concat()).await.unwrap();
                }
            });
            store.try_limits(Duration::from_hours(1)).await
        }

        let refusal = format!("{:#}", try_bucket(5 << 20, "null").await.unwrap_err());
        assert!(refusal.contains("32 MiB") && refusal.contains("413"), "{refusal}");
        assert_eq!(try_bucket(usize::MAX, "null").await.unwrap(), [""; 0]);
        assert!(try_bucket(usize::MAX, "v1").await.unwrap()[0].contains("versioning"));
    }

    #[tokio::test]
    async fn a_store_whose_clock_differs_gets_requests_by_its_own_time() {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = store_at(&server);
        let serve = async {
            for is_on_time in [false, true, true] {
                let (head, _, mut connection) = whole_request(&server).await;
                assert_eq!(head.contains("x-amz-date: 20010203T04"), is_on_time, "{head}");
                let status = if is_on_time { 200 } else { 403 };
                let reply = format!(
                    "HTTP/1.1 {status} Any\r\nDate: Sat, 03 Feb 2001 04:05:06 GMT\r\nETag: 1\r\n\
                     Connection: close\r\nContent-Length: 0\r\n\r\n"
                );
                connection.write_all(reply.as_bytes()).await.unwrap();
            }
        };
        let ask = async {
            store.get("f").await.unwrap();
            store.put("f", vec![1]).await.unwrap();
        };
        tokio::join!(serve, ask);
    }

    /// The clock is paused only for this, or it would also leap whenever the sockets were waited for.
    async fn let_pass(seconds: u32) {
        tokio::time::pause();
        for _ in 0..seconds {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        tokio::time::resume();
    }

    #[tokio::test]
    async fn a_download_may_take_minutes_and_outlasts_a_broken_connection() {
        const BYTES: usize = 200;

        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = store_at(&server);
        tokio::spawn(async move {
            for sent in [BYTES / 2].into_iter().chain(std::iter::repeat(BYTES)) {
                let mut connection = next_request(&server).await;
                begin_reply(&mut connection, BYTES).await;
                for _ in 0..sent {
                    let_pass(1).await;
                    if connection.write_all(b"x").await.is_err() {
                        break;
                    }
                }
            }
        });
        assert_eq!(store.get("file").await.unwrap().unwrap(), [b'x'; BYTES]);
    }

    #[tokio::test]
    async fn an_upload_that_needs_a_minute_is_given_it_at_the_second_try() {
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = store_at(&server);
        tokio::spawn(async move {
            let mut connections = Vec::new();
            loop {
                let mut connection = next_request(&server).await;
                if connections.is_empty() {
                    let_pass(30).await;
                } else {
                    let_pass(60).await;
                    begin_reply(&mut connection, 0).await;
                }
                connections.push(connection);
            }
        });
        let put = async || store.put("file", vec![0; 40_000]).await;
        put().await.unwrap_err();
        put().await.unwrap();
    }
}
