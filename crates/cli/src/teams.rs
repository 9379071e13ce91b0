//! Commands about the teams that share a farm.

use crate::{
    connection::Connection,
    exit::{Exit, Result},
    print::Printer,
};
use itertools::Itertools;
use lockstep_api::{
    Team,
    team::{self, Grant, Right, Share, TeamStatus, Token},
    word,
};
use lockstep_client::Client;
use lockstep_episode::units;
use serde::{Deserialize, de::value};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make, list and revoke teams' tokens
    #[command(subcommand)]
    Token(TokenCommand),
    /// List the teams with their shares and use, or change one's share
    Teams {
        #[arg(value_name = "TEAM")]
        team: Option<Team>,
        #[command(flatten)]
        share: ShareFlags,
        #[command(flatten)]
        farm: Connection,
    },
}

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Print a new token. The farm cannot show it again
    Create {
        /// The token's team. Creating a team's first token creates the team
        #[arg(long, value_name = "NAME")]
        team: Team,
        /// Any of submit, read, exec (also forward, cp, core and save) and read-all (other teams' results too)
        #[arg(long, value_name = "RIGHTS", value_delimiter = ',', default_value = "submit,read")]
        #[arg(value_parser = |text: &str| Right::deserialize(value::StrDeserializer::<value::Error>::new(text.trim())))]
        can: Vec<Right>,
        #[command(flatten)]
        share: ShareFlags,
        #[command(flatten)]
        farm: Connection,
    },
    /// List the tokens, without their secrets
    List {
        /// Only this team's
        #[arg(long, value_name = "NAME")]
        team: Option<Team>,
        #[command(flatten)]
        farm: Connection,
    },
    /// Revoke a token, and close its open streams
    Revoke {
        /// Its id, or the token itself
        id: String,
        #[command(flatten)]
        farm: Connection,
    },
}

#[derive(clap::Args)]
#[group(requires = "team")]
pub struct ShareFlags {
    /// On a full farm, teams get cores in proportion to this. A new team has 1
    #[arg(long, value_name = "N")]
    weight: Option<u32>,
    /// The most cores that the team gets, or `none`
    #[arg(long, value_name = "N", value_parser = |text: &str| (text != "none").then(|| text.parse()).transpose().map(Cap))]
    max_cores: Option<Cap>,
}

#[derive(Clone, Copy)]
struct Cap(Option<u32>);

impl ShareFlags {
    async fn apply(self, client: &Client, team: &Team) -> Result<()> {
        if self.weight.is_some() || self.max_cores.is_some() {
            let old = client.teams().await?.into_iter().find(|listed| listed.name == *team);
            let old = old.map_or_else(Share::default, |it| Share { weight: it.weight, max_cores: it.max_cores });
            let (weight, max_cores) =
                (self.weight.unwrap_or(old.weight), self.max_cores.map_or(old.max_cores, |it| it.0));
            client.set_share(team, Share { weight, max_cores }).await?;
        }
        Ok(())
    }
}

impl Command {
    pub async fn run(self, printer: Printer) -> Result<Exit> {
        match self {
            Self::Token(TokenCommand::Create { team, can, share, farm }) => {
                let client = farm.client()?;
                share.apply(&client, &team).await?;
                let new = client.create_token(&Grant { team, can: can.into_iter().collect() }).await?;
                printer.value(&new, || &new.token)
            }
            Self::Token(TokenCommand::List { team, farm }) => {
                let mut tokens = farm.client()?.tokens().await?;
                tokens.retain(|token| team.as_ref().is_none_or(|team| token.team == *team));
                print_tokens(printer, &tokens)
            }
            Self::Token(TokenCommand::Revoke { id, farm }) => {
                let id = team::id_in(&id)?;
                print_tokens(printer, farm.client()?.revoke_token(&id).await?.as_slice())
            }
            Self::Teams { team: None, farm, .. } => print_teams(printer, &farm.client()?.teams().await?),
            Self::Teams { team: Some(team), share, farm } => {
                let client = farm.client()?;
                share.apply(&client, &team).await?;
                let found = client.teams().await?.into_iter().find(|listed| listed.name == team);
                print_teams(
                    printer,
                    &[found.ok_or_else(|| Exit::BAD_INPUT.because(format!("no team is named {team}")))?],
                )
            }
        }?;
        Ok(Exit::PASSED)
    }
}

fn print_tokens(printer: Printer, tokens: &[Token]) -> Result<()> {
    printer.rows(tokens, "ID\tTEAM\tCAN\tCREATED", |Token { id, team, can, created_at_s }| {
        format!(
            "{id}\t{team}\t{}\t{}",
            can.iter().map(word).join(","),
            units::format_date(created_at_s * 1_000_000_000)
        )
    })
}

fn print_teams(printer: Printer, teams: &[TeamStatus]) -> Result<()> {
    printer.rows(teams, "TEAM\tWEIGHT\tMAX CORES\tCLUSTERS\tQUEUED", |team| {
        let TeamStatus { name, weight, max_cores, clusters, queued } = team;
        let cap = max_cores.map_or("none".to_owned(), |cores| cores.to_string());
        format!("{name}\t{weight}\t{cap}\t{clusters}\t{queued}")
    })
}
