//! Teams' tokens. The store has only their hashes.

use crate::{
    credentials::{Shown, wrong_token},
    farm::leader::{Leader, date},
    principal::Principal,
    store::Write,
};
use itertools::Itertools;
use lockstep_api::{
    ErrorKind, Result,
    team::{Grant, NewToken, Token, new_token, token_id},
};
use lockstep_state::Records;
use std::collections::HashMap;

const FOLDER: &str = "tokens-1/";

/// By their hashes.
pub type Tokens = HashMap<String, (Token, Principal)>;

fn hash(token: &str) -> String {
    blake3::hash(token.as_bytes()).to_string()
}

fn with_principal(token: Token) -> (Token, Principal) {
    let principal = Principal::new(Grant { team: token.team.clone(), can: token.can.clone() });
    (token, principal)
}

/// Keeps a backup from bringing back the tokens that later records no longer have.
pub fn drop_revoked(records: &mut Records, later: &Records) -> Result<()> {
    for (hash, _) in records.all::<Token>(FOLDER)? {
        let key = format!("{FOLDER}{hash}");
        records.apply(later.get::<Token>(&key)?.is_none().then_some(Write::Delete(key)));
    }
    Ok(())
}

impl Leader {
    pub(super) async fn load_tokens(&self) -> Result<()> {
        let all = self.store().all(FOLDER).await?;
        *self.tokens.lock() = all.into_iter().map(|(hash, token)| (hash, with_principal(token))).collect();
        Ok(())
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
        self.journal.write([Write::put(format!("{FOLDER}{}", hash(&token)), &about)]);
        tokens.insert(hash(&token), with_principal(about.clone()));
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
        self.journal.write([Write::Delete(format!("{FOLDER}{hash}"))]);
        principal.revoked.cancel();
        Ok(token)
    }
}
