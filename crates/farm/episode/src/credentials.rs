//! Telling what may not be valid yet in a run that began before it was written.

use regex::bytes::Regex;
use std::sync::LazyLock;

/// Text that may say from when it is valid. A false match costs only a boot.
static CREDENTIAL: LazyLock<Regex> = LazyLock::new(|| {
    let forms = [
        // DER in base64, as in PEM, and PEM in base64 again, as in a kubeconfig.
        r"MI[HI][A-Za-z0-9+/]{61}",
        r"LS0tLS1CRUdJTi",
        // A JSON Web Token, and an OpenSSH certificate.
        r"eyJ[\w-]{8,}\.eyJ",
        r"-cert-v01@openssh\.com AAAA",
    ];
    Regex::new(&format!("(?-u){}", forms.join("|"))).expect("the pattern is fixed")
});

pub fn may_hold_credential(text: &[u8]) -> bool {
    CREDENTIAL.is_match(text)
}
