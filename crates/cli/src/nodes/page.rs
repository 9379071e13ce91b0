//! The flags that say how browsers reach a controller's page.

use super::controller::listen;
use crate::exit::{Exit, Failure, Result};
use lockstep_api::Error;
use lockstep_controller::{Certificate, Page};
use std::{fs, net::SocketAddr, path::PathBuf};

#[derive(clap::Args)]
#[command(next_help_heading = "The web page")]
pub struct PageFlags {
    /// Also serve the page, without the API, on this address. Any address but loopback needs --page-cert
    #[arg(long, env = "LOCKSTEP_PAGE_LISTEN", value_name = "IP:PORT")]
    page_listen: Option<SocketAddr>,
    /// The certificate chain for --page-listen, which browsers trust
    #[arg(long, env = "LOCKSTEP_PAGE_CERT", value_name = "PEM", requires_all = ["page_listen", "page_key"])]
    page_cert: Option<PathBuf>,
    /// The private key of --page-cert
    #[arg(long, env = "LOCKSTEP_PAGE_KEY", value_name = "PEM", requires = "page_cert")]
    page_key: Option<PathBuf>,
    /// Where people reach the page, for the links that commands print [default: from --page-listen, or their --server]
    #[arg(long, env = "LOCKSTEP_PAGE_URL", value_name = "URL", value_parser = origin)]
    page_url: Option<String>,
}

fn origin(url: &str) -> Result<String, &'static str> {
    let url = url.trim_end_matches('/');
    let host = url.strip_prefix("https://").or(url.strip_prefix("http://"));
    let is_bare = host.is_some_and(|host| !host.contains(['/', '?', '#', ' ']));
    is_bare.then(|| url.to_owned()).ok_or("write https://HOST or https://HOST:PORT; the page cannot be under a path")
}

impl PageFlags {
    /// `explain` is given a failure to listen.
    pub fn open(&self, explain: fn(Error) -> Error) -> Result<Page> {
        let Some(address) = self.page_listen else { return Ok(Page { url: self.page_url.clone(), ..Page::default() }) };
        let read = |path: &PathBuf| fs::read(path).map_err(Failure::bad_path(path));
        let certificate = match self.page_cert.as_ref().zip(self.page_key.as_ref()) {
            Some((chain, key)) => Some(Certificate::from_pem(&read(chain)?, &read(key)?)?),
            None if address.ip().is_loopback() => None,
            None => return Err(Exit::BAD_INPUT.because("off loopback, --page-listen needs --page-cert and --page-key")),
        };
        let (listener, url) = listen(address).map_err(explain)?;
        let url = if certificate.is_some() { url.replacen("http:", "https:", 1) } else { url };
        Ok(Page { url: self.page_url.clone().or(Some(url)), listener: Some((listener, certificate)), code: None })
    }
}
