//! Which teams hold each upload. The store has one copy, but to know a digest is not to hold its file.

use crate::{farm::leader::Leader, principal::Principal, store::Write};
use lockstep_api::{Error, ErrorKind, Result, Team};

const FOLDER: &str = "holders-1/";

fn key(digest: &str, team: &Team) -> String {
    format!("{FOLDER}{digest}/{team}")
}

impl Leader {
    async fn holds(&self, team: &Team, digest: &str) -> Result<bool> {
        Ok(team.is_operator() || self.store().get::<()>(&key(digest, team)).await?.is_some())
    }

    pub(crate) async fn sees_file(&self, principal: &Principal, digest: &str) -> Result<bool> {
        Ok(principal.sees_all() || self.holds(principal.team(), digest).await?)
    }

    /// For files that a team has sent, or that were made for it.
    pub(crate) async fn give_files(&self, to: &Team, digests: impl IntoIterator<Item = &String>) -> Result<()> {
        for digest in digests {
            if !self.holds(to, digest).await? {
                self.journal.write([Write::put(key(digest, to), &())]);
            }
        }
        Ok(())
    }

    /// For files that a client names in a request. Its team gains none by that, even if this token may read them all.
    pub(crate) async fn check_sees_files(&self, who: &Principal, digests: &[String]) -> Result<()> {
        for digest in digests {
            if !self.sees_file(who, digest).await? {
                return Err(not_uploaded(digest));
            }
        }
        Ok(())
    }

    pub(in crate::farm) fn forget_holders(&self, digest: &str) {
        self.journal.write([Write::delete_under(&format!("{FOLDER}{digest}/"))]);
    }
}

pub fn not_uploaded(digest: &str) -> Error {
    ErrorKind::BadInput.because(format!("the file {digest} has not been uploaded"))
}
