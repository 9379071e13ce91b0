//! Teams and their tokens.

use super::{Client, json, operations::Tries};
use lockstep_api::{
    ErrorKind, Result,
    team::{Grant, NewToken, Share, Team, TeamStatus, Token},
};
use reqwest::Method;

impl Client {
    /// The team and the rights of this client's token.
    pub async fn grant(&self) -> Result<Grant> {
        self.get(&["token"]).await
    }

    /// A request that is sent only once comes after this, so that it too outlasts a change of leader or a restore.
    async fn await_leader(&self) -> Result<()> {
        self.grant().await.map(drop)
    }

    pub async fn create_token(&self, grant: &Grant) -> Result<NewToken> {
        self.await_leader().await?;
        super::json(self.send(|| self.request(Method::POST, &["tokens"]).json(grant)).await?).await
    }

    pub async fn tokens(&self) -> Result<Vec<Token>> {
        self.get(&["tokens"]).await
    }

    /// It gives nothing if the answer that had the token was lost.
    pub async fn revoke_token(&self, id: &str) -> Result<Option<Token>> {
        let (request, tries) = (|| self.request(Method::DELETE, &["tokens", id]), Tries::default());
        match self.patiently(|| tries.count(async { json(self.send(request).await?).await })).await {
            Err(error) if tries.are_several() && error.kind == ErrorKind::NotFound => Ok(None),
            revoked => revoked.map(Some),
        }
    }

    pub async fn teams(&self) -> Result<Vec<TeamStatus>> {
        self.get(&["teams"]).await
    }

    pub async fn set_share(&self, team: &Team, share: Share) -> Result<TeamStatus> {
        self.ask(|| self.request(Method::PUT, &["teams", team.as_str()]).json(&share)).await
    }
}
