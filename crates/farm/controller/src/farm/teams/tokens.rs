//! Teams' tokens. The store has only their hashes.

use crate::{
    credentials::{Shown, wrong_token},
    farm::{date, leader::Leader},
    identity::{Halt, revoke},
    principal::Principal,
    store::Write,
};
use itertools::Itertools;
use lockstep_api::{
    ErrorKind, Position, Result,
    team::{Grant, NewToken, Token, new_token, token_id},
};
use lockstep_state::{REVOCATIONS, State, TOKENS};
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, HashSet};

/// By their hashes.
pub type Tokens = HashMap<String, (Token, Principal)>;

#[derive(Serialize, Deserialize)]
struct Stored {
    #[serde(flatten)]
    about: Token,
    /// That of the farm's token, with which alone this one works. Earlier releases did not store it.
    authority: Option<[u8; 32]>,
}

fn hash(token: &str) -> String {
    blake3::hash(token.as_bytes()).to_string()
}

/// Gives a backup's state the revocations and sign-outs of the state that it replaces.
pub fn keep_revocations(state: &mut State, replaced: &State) -> Result<()> {
    // Releases up to 9b1f49ad only deleted the token, so one of theirs that has gone since may have been revoked.
    // They dated no entry. What a restore has dropped since a later release took over was not revoked.
    let at = state.position();
    let may_hide_one = at.date_us == 0 || at.epoch == replaced.position().epoch;
    let is_later = may_hide_one && replaced.follows(at) && !Halt::of(replaced)?.is_some_and(|halt| halt.is_partial);
    let (left, mut gone) =
        (HashSet::<_>::from_iter(replaced.records.names(TOKENS)), state.records.all::<Stored>(TOKENS)?);
    gone.retain(|(hash, token)| is_later && token.authority.is_none() && !left.contains(&**hash));
    let revoked = replaced.records.names(REVOCATIONS).chain(gone.iter().map(|(hash, _)| &**hash));
    state.records.apply(revoked.flat_map(revoke));
    super::sessions::keep_sign_outs(&mut state.records, &replaced.records)
}

impl Leader {
    fn with_principal(&self, token: Token) -> (Token, Principal) {
        let grant = Grant { team: token.team.clone(), can: token.can.clone() };
        (token, Principal::for_term(grant, self.deposed.clone()))
    }

    pub(super) async fn load_tokens(&self) -> Result<()> {
        let mut all = self.store().all::<Stored>(TOKENS).await?;
        all.retain(|(_, token)| token.authority.is_none_or(|its| its == self.controller.credentials.authority.0));
        *self.tokens.lock() = all.into_iter().map(|(hash, token)| (hash, self.with_principal(token.about))).collect();
        Ok(())
    }

    /// If an agent has counted revocations that were lost with the store, any token that the backup had may be one of them.
    pub fn revoke_doubted_tokens(&self, seen: Position) {
        let own = self.journal.state().position();
        let began_s = self.journal.state().began_s;
        if seen.farm == own.farm && seen.revocations > own.revocations {
            for token in self.tokens().into_iter().filter(|token| token.created_at_s <= began_s) {
                tracing::warn!(id = token.id, team = %token.team, "revoking a token that may have been revoked after its backup");
                let _ = self.revoke_token(&token.id);
            }
        }
    }

    pub(crate) fn principal(&self, shown: &Shown) -> Result<Principal> {
        let Shown::Teams(token) = shown else { return Ok(Principal::operator()) };
        self.tokens.lock().get(&hash(token)).map(|(_, principal)| principal.clone()).ok_or_else(wrong_token)
    }

    pub fn create_token(&self, Grant { team, can }: Grant) -> Result<NewToken> {
        if team.is_operator() {
            return Err(ErrorKind::BadInput.because(format!("`{team}` is kept for the farm's own token")));
        } else if can.is_empty() {
            return Err(ErrorKind::BadInput.because("a token needs at least one right"));
        }
        let token = new_token(self.controller.credentials.authority);
        let about = Token { id: token_id(&token), team, can, created_at_s: date().as_secs() };
        let mut tokens = self.tokens.lock();
        let stored = Stored { about: about.clone(), authority: Some(self.controller.credentials.authority.0) };
        self.journal.write([Write::put(format!("{TOKENS}{}", hash(&token)), &stored)]);
        tokens.insert(hash(&token), self.with_principal(about.clone()));
        Ok(NewToken { token, about })
    }

    pub fn tokens(&self) -> Vec<Token> {
        let order = |token: &Token| (token.team.clone(), token.created_at_s, token.id.clone());
        self.tokens.lock().values().map(|(token, _)| token.clone()).sorted_by_cached_key(order).collect()
    }

    pub fn revoke_token(&self, id: &str) -> Result<Token> {
        let mut tokens = self.tokens.lock();
        let found = tokens.extract_if(|_, (token, _)| token.id == id).next();
        let (hash, (token, principal)) =
            found.ok_or_else(|| ErrorKind::NotFound.because(format!("no token has the id {id:?}")))?;
        self.journal.write(revoke(&hash));
        principal.revoked.cancel();
        Ok(token)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_releases_token_that_only_a_restore_dropped_is_not_revoked() {
        let state = |epoch: u64, date_us: u64| {
            let mut json = serde_json::json!(State::new(lockstep_api::FarmId(1), 0, Default::default(), 9));
            (json["epoch"], json["changed_at_us"]) = (epoch.into(), date_us.into());
            serde_json::from_value::<State>(json).unwrap()
        };
        let is_kept = |date_us, replaced_epoch| {
            let about =
                Token { id: "t".into(), team: "red".parse().unwrap(), can: Default::default(), created_at_s: 0 };
            let mut backup = state(0, date_us);
            backup.records.apply([Write::put(format!("{TOKENS}t"), &Stored { about, authority: None })]);
            keep_revocations(&mut backup, &state(replaced_epoch, 2)).unwrap();
            backup.records.has_any(TOKENS)
        };
        assert_eq!([is_kept(1, 1), is_kept(0, 1), is_kept(1, 0)], [true, false, false]);
    }
}
