//! Charges over TLS, to a server on a real socket. No test can get a public authority's
//! certificate, so these are here, where they can give the client another authority.

use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::version::{TLS12, TLS13};
use rustls::{ServerConfig, SupportedProtocolVersion};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use super::*;

/// Returns the verdict, and all that the server heard, if the two shook hands.
async fn charge(
    version: &'static SupportedProtocolVersion,
    certified_name: &str,
    is_trusted: bool,
) -> (Option<Verdict>, Option<String>) {
    let own = rcgen::generate_simple_self_signed([certified_name.to_owned()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(own.signing_key.serialize_der());
    let config = ServerConfig::builder_with_provider(cryptography())
        .with_protocol_versions(&[version])
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![own.cert.der().clone()], key.into())
        .unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let payments = PaymentServer::new(Some(format!("https://{}", listener.local_addr().unwrap())));
    if is_trusted {
        let mut authorities = RootCertStore::empty();
        authorities.add(own.cert.der().clone()).unwrap();
        payments.client.get_or_init(|| client_that_trusts(authorities));
    }
    let serve = async {
        let (socket, _) = listener.accept().await.unwrap();
        let tls = TlsAcceptor::from(Arc::new(config)).accept(socket).await.ok()?;
        let (mut stream, mut request) = (BufReader::new(tls), Vec::new());
        stream.read_until(b'}', &mut request).await.unwrap();
        stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await.unwrap();
        stream.flush().await.unwrap();
        String::from_utf8(request).ok()
    };
    let charge =
        Charge { reference: "r".into(), card: "visa".into(), amount_cents: 1, label: None };
    let (verdict, heard) = tokio::join!(Arc::new(payments).charge("k".into(), charge), serve);
    (verdict.ok(), heard)
}

#[tokio::test]
async fn a_card_is_charged_over_either_version_of_tls() {
    for version in [&TLS12, &TLS13] {
        let (verdict, heard) = charge(version, "127.0.0.1", true).await;
        assert_eq!(verdict, Some(Verdict::Approved));
        assert!(heard.is_some_and(|it| it.contains("idempotency-key: k") && it.contains("visa")));
    }
}

#[tokio::test]
async fn no_card_goes_to_a_server_with_an_unknown_authority_or_another_name() {
    assert_eq!(charge(&TLS13, "127.0.0.1", false).await, (None, None));
    assert_eq!(charge(&TLS13, "bank.example", true).await, (None, None));
}

#[test]
fn only_true_marks_a_charge_as_refunded_and_no_other_value_spoils_its_page() {
    let line = |mark| format!(r#"{{"reference": "{mark}", "label": null, "refunded": {mark}}}"#);
    let lines = ["true", "false", "null", "450"].map(line).join(",");
    let read = read_page(format!(r#"{{"charges": [{lines}]}}"#).as_bytes(), None);
    assert!(matches!(read.page, ChargePage::Listed { charges, .. } if charges.len() == 4));
    assert_eq!(read.refunded, ["true".to_owned()].into());
}
