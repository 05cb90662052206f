//! The role that a device has.

use std::ops::{Deref, DerefMut};

use kestrel_light::LightWallet;
use kestrel_store::Disk;

use crate::node::full::Full;
use crate::node::full::stand_in::StandIn;
use crate::node::light::Light;
use crate::node::other_role::OtherRole;
use crate::node::role::Role;

pub(crate) enum AnyRole<D: Disk> {
    Full(Box<Full<D>>),
    Light(Box<Light<D>>),
}

impl<D: Disk> AnyRole<D> {
    pub fn full(&self) -> Option<&Full<D>> {
        if let Self::Full(full) = self { Some(full) } else { None }
    }

    pub fn full_mut(&mut self) -> Option<&mut Full<D>> {
        if let Self::Full(full) = self { Some(full) } else { None }
    }

    pub fn light(&self) -> Option<&Light<D>> {
        if let Self::Light(light) = self { Some(light) } else { None }
    }

    pub fn other_role(&self) -> &OtherRole {
        match self {
            Self::Full(full) => &full.other_role,
            Self::Light(light) => &light.other_role,
        }
    }

    /// The light wallet that the owner reads her account from: the role's own, or a full node's stand-in.
    pub fn wallet(&self) -> Option<&LightWallet> {
        match self {
            Self::Full(full) => Some(&full.serving_stand_in()?.wallet),
            Self::Light(light) => Some(&light.wallet),
        }
    }

    pub fn wallet_mut(&mut self) -> Option<&mut LightWallet> {
        Some(&mut self.serving_light_mut()?.wallet)
    }

    /// The light role, or the stand-in that serves a full node's owner.
    pub fn serving_light_mut(&mut self) -> Option<&mut Light<D>> {
        match self {
            Self::Full(full) => full.serving_stand_in_mut(),
            Self::Light(light) => Some(light),
        }
    }

    pub fn stand_in(&mut self) -> Option<&mut StandIn<D>> {
        match self {
            Self::Full(full) => full.stand_in.as_deref_mut(),
            Self::Light(_) => None,
        }
    }

    /// The light wallet that sends queries. A stand-in does so before it serves the owner.
    pub fn asking_wallet(&mut self) -> Option<&mut LightWallet> {
        match self {
            Self::Full(full) => Some(&mut full.stand_in.as_mut()?.light.wallet),
            Self::Light(light) => Some(&mut light.wallet),
        }
    }
}

impl<D: Disk> Deref for AnyRole<D> {
    type Target = dyn Role<D>;

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Full(full) => &**full,
            Self::Light(light) => &**light,
        }
    }
}

impl<D: Disk> DerefMut for AnyRole<D> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        match self {
            Self::Full(full) => &mut **full,
            Self::Light(light) => &mut **light,
        }
    }
}
