//! The agency's staff, and their passwords.
//!
//! There is either no staff, or at least two approvers. So the rule that takes two people can always be met, and never be removed.

use argon2::{Argon2, PasswordHash, PasswordHasher, PasswordVerifier};
use rusqlite::{OptionalExtension, params};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use utoipa::ToSchema;

use super::details::one_line;
use super::{Books, Error, Result};

const PASSWORD_LENGTH: std::ops::RangeInclusive<usize> = 10..=200;

/// Each role may do all that those before it may.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[schema(as = StaffRole)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// May do nothing. The name stays, since the log has it.
    Removed,
    /// Reads the books.
    Viewer,
    /// Keeps the register, and prepares what needs two people.
    Officer,
    /// Approves what another has prepared.
    Approver,
}

/// One person.
#[derive(Debug, Clone, Serialize, ToSchema)]
pub struct Member {
    /// Capitals in ASCII do not count.
    pub name: String,
    /// What the person may do.
    pub role: Role,
}

/// A new person, or a new role or password for one.
#[derive(Debug, Clone, Deserialize, ToSchema)]
pub struct StaffChange {
    /// Who.
    pub name: String,
    /// The role from now on.
    pub role: Role,
    /// From [`hash_password`]. Without it, the password stays.
    pub password_hash: Option<String>,
}

impl Role {
    const ALL: [Self; 4] = [Self::Removed, Self::Viewer, Self::Officer, Self::Approver];

    fn name(self) -> &'static str {
        ["removed", "viewer", "officer", "approver"][self as usize]
    }

    fn named(name: &str) -> Self {
        Self::ALL.into_iter().find(|role| role.name() == name).unwrap_or(Self::Removed)
    }
}

/// What is stored of a password. `salt` is random.
pub fn hash_password(password: &str, salt: [u8; 16]) -> Result<String> {
    if !PASSWORD_LENGTH.contains(&password.chars().count()) {
        return Err(Error::Refused("bad-password", "a password has 10 to 200 characters"));
    }
    let hash = Argon2::default().hash_password_with_salt(normalised(password).as_bytes(), &salt);
    Ok(hash.expect("the lengths are in range").to_string())
}

/// Two keyboards may spell one accented letter with different code points.
fn normalised(text: &str) -> String {
    text.nfkc().collect()
}

impl Books {
    /// Everybody, by name.
    pub fn staff(&self) -> Result<Vec<Member>> {
        self.list("SELECT name, role FROM staff ORDER BY name", [], |row| {
            Ok(Member { name: row.get(0)?, role: Role::named(&row.get::<_, String>(1)?) })
        })
    }

    /// Makes all of these changes, or none. `is_first` says that nobody has approved them, which will do only while there is no staff.
    pub fn change_staff(&mut self, changes: &[StaffChange], is_first: bool) -> Result<()> {
        let db = self.db.unchecked_transaction()?;
        if is_first && db.prepare("SELECT 1 FROM staff")?.exists([])? {
            return Err(Error::Refused("sign-in", "the agency has staff by now: sign in"));
        }
        for StaffChange { name, role, password_hash } in changes {
            let name = normalised(&one_line(name)?);
            // Other costs could make every sign-in take the machine's memory.
            let is_ours = |hash: &String| {
                PasswordHash::new(hash).is_ok()
                    && hash_password("0123456789", [0; 16]).is_ok_and(|ours| costs(&ours) == costs(hash))
            };
            if name.is_empty() || !password_hash.iter().all(is_ours) {
                return Err(Error::Refused("bad-staff", "each person needs a name, and a new one a password"));
            }
            let update = "UPDATE staff SET role = ?2, password_hash = coalesce(?3, password_hash) WHERE name = ?1";
            if db.execute(update, params![name, role.name(), password_hash])? == 0 {
                let hash =
                    password_hash.as_ref().ok_or(Error::Refused("bad-staff", "a new person needs a password"))?;
                db.execute("INSERT INTO staff VALUES (?, ?, ?)", params![name, role.name(), hash])?;
            }
        }
        if db.query_row("SELECT count(*) FROM staff WHERE role = 'approver'", [], |row| row.get::<_, u32>(0))? < 2 {
            return Err(Error::Refused("two-approvers", "there must always be two approvers"));
        }
        // Whoever may no longer prepare a call is no longer one of its two people.
        let decline = "UPDATE proposals SET state = 'declined', body = x''
             WHERE state = 'waiting' AND prepared_by IN (SELECT name FROM staff WHERE role IN ('removed', 'viewer')) RETURNING id";
        for proposal in self.list(decline, [], |row| row.get(0))? {
            self.discard_file_if_any_erased(proposal)?;
        }
        Ok(db.commit()?)
    }

    /// The person with this name, and what is stored of her password, unless she has been removed.
    pub fn member(&self, name: &str) -> Result<Option<(Member, String)>> {
        let query = "SELECT name, role, password_hash FROM staff WHERE name = ? AND role != 'removed'";
        let row = self.db.query_row(query, [normalised(name.trim())], |row| <(String, String, String)>::try_from(row));
        Ok(row.optional()?.map(|(name, role, hash)| (Member { name, role: Role::named(&role) }, hash)))
    }

    /// The same, if this is her password.
    pub fn sign_in(&self, name: &str, password: &str) -> Result<Option<(Member, String)>> {
        let is_right = |hash: &str| Argon2::default().verify_password(normalised(password).as_bytes(), hash).is_ok();
        Ok(self.member(name)?.filter(|(_, hash)| is_right(hash)))
    }
}

/// A PHC string without its salt and its hash.
fn costs(hash: &str) -> Option<&str> {
    hash.rsplitn(3, '$').nth(2)
}
