//! A farm's TLS identity, derived from its [`Keys`].
//!
//! Every holder of those computes the same certificate authority, so both ends of a connection can prove that
//! they belong to the farm and nobody has to hand out certificates. Certificates are valid at any date, since hosts'
//! dates may differ. A team's token has only the authority's public key, so its holder knows the farm and cannot pose as it.

use crate::team::authority_in;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
    PublicKeyData, SignatureAlgorithm, SigningKey,
};
use rustls::{
    ClientConfig, ConfigBuilder, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme,
    client::{
        WantsClientCert, WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::WebPkiClientVerifier,
};
use std::sync::Arc;

/// The name in every node's certificate, whatever its address.
pub const SERVER_NAME: &str = "lockstep.invalid";
/// Anyone can test guesses at the token against a certificate, so a short one is refused.
pub const MIN_TOKEN_BYTES: usize = 24;

/// RFC 8410's PKCS #8 wrapping of an Ed25519 seed.
const ED25519_PKCS8_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
const WELL_FORMED: &str = "derived keys and certificates are well formed";

/// The cryptography for all of the farm's TLS.
#[allow(deprecated, reason = "it lacks only post-quantum key exchange, and the alternative is a large C library")]
pub fn provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

/// Whoever has these can pose as any node. They do not give away the token.
pub struct Keys {
    authority: [u8; 32],
    node: [u8; 32],
}

impl Keys {
    pub fn from_token(token: &str) -> Self {
        let derive = |purpose| blake3::derive_key(purpose, token.as_bytes());
        Self { authority: derive("lockstep farm authority v1"), node: derive("lockstep farm node v1") }
    }

    pub fn authority(&self) -> Authority {
        Authority(key_pair(&self.authority).der_bytes().try_into().expect(WELL_FORMED))
    }
}

/// The public key of a farm's authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Authority(pub [u8; 32]);

impl PublicKeyData for Authority {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &rcgen::PKCS_ED25519
    }
}

/// A trust anchor's own signature is no part of a chain (RFC 5280, section 6.1), so a blank one serves.
impl SigningKey for Authority {
    fn sign(&self, _: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        Ok(vec![0; 64])
    }
}

fn key_pair(seed: &[u8; 32]) -> KeyPair {
    let der = PrivatePkcs8KeyDer::from([&ED25519_PKCS8_PREFIX[..], seed].concat());
    KeyPair::from_pkcs8_der_and_sign_algo(&der, &rcgen::PKCS_ED25519).expect(WELL_FORMED)
}

fn authority_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Lockstep farm");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// From the farm's token or a team's.
fn authority_certificate(token: &str) -> Certificate {
    match authority_in(token) {
        Some(public) => authority_params().self_signed(&public),
        None => authority_params().self_signed(&key_pair(&Keys::from_token(token).authority)),
    }
    .expect(WELL_FORMED)
}

fn roots(authority: &Certificate) -> Arc<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add(authority.der().clone()).expect(WELL_FORMED);
    Arc::new(roots)
}

/// The authority's certificate, for clients such as `curl` that cannot derive it.
pub fn authority_pem(token: &str) -> String {
    authority_certificate(token).pem()
}

struct Identity {
    provider: Arc<CryptoProvider>,
    roots: Arc<RootCertStore>,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
}

fn identity(keys: &Keys) -> Identity {
    let authority = CertifiedIssuer::self_signed(authority_params(), key_pair(&keys.authority)).expect(WELL_FORMED);
    let key = key_pair(&keys.node);
    let mut params = CertificateParams::new([SERVER_NAME.to_owned()]).expect(WELL_FORMED);
    params.use_authority_key_identifier_extension = true;
    Identity {
        provider: Arc::new(provider()),
        roots: roots(authority.as_ref()),
        chain: vec![params.signed_by(&key, &authority).expect(WELL_FORMED).der().clone()],
        key: PrivatePkcs8KeyDer::from(key.serialize_der()).into(),
    }
}

/// For streams between agents: the client must show the farm's certificate too.
pub fn server_config(keys: &Keys) -> Arc<ServerConfig> {
    server(keys, true)
}

/// For the HTTP API, whose clients show the token itself.
pub fn api_server_config(keys: &Keys) -> Arc<ServerConfig> {
    server(keys, false)
}

fn server(keys: &Keys, needs_certificate: bool) -> Arc<ServerConfig> {
    let Identity { provider, roots, chain, key } = identity(keys);
    let verifier = match needs_certificate {
        true => WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build().expect(WELL_FORMED),
        false => WebPkiClientVerifier::no_client_auth(),
    };
    let builder = ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let builder = builder.expect(WELL_FORMED).with_client_cert_verifier(verifier);
    Arc::new(builder.with_single_cert(chain, key).expect(WELL_FORMED))
}

/// Trusts the farm's nodes, at any address, and nobody else.
fn trusting(roots: Arc<RootCertStore>) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let provider = Arc::new(provider());
    let verifier = WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build().expect(WELL_FORMED);
    let builder = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    builder.expect(WELL_FORMED).dangerous().with_custom_certificate_verifier(Arc::new(AnyNode(verifier)))
}

/// For streams between agents.
pub fn client_config(keys: &Keys) -> Arc<ClientConfig> {
    let Identity { roots, chain, key, .. } = identity(keys);
    Arc::new(trusting(roots).with_client_auth_cert(chain, key).expect(WELL_FORMED))
}

/// For the HTTP API, from the farm's token or a team's.
pub fn api_client_config(token: &str) -> ClientConfig {
    trusting(roots(&authority_certificate(token))).with_no_client_auth()
}

/// The usual checks, against [`SERVER_NAME`] in place of the address that was dialled.
#[derive(Debug)]
struct AnyNode(Arc<WebPkiServerVerifier>);

impl ServerCertVerifier for AnyNode {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _dialled: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let name = ServerName::try_from(SERVER_NAME).expect(WELL_FORMED);
        self.0.verify_server_cert(end_entity, intermediates, &name, ocsp_response, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
