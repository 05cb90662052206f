//! Which checkpoint anchors each entry.
//!
//! A list of a checkpoint's heads would name each account afresh, at two bytes a head. But the bodies already say in
//! which minute a payment was made, which leaves only the second. A receive is then anchored with its send, or soon
//! after.

use std::collections::BTreeMap;

use kestrel_coder::{Bit, Bodies, Coder, Entry, Number};

use super::Error;
use super::contents::{NONE, spans};

pub(super) fn code<C: Coder>(
    coder: &mut C,
    bodies: &Bodies,
    checkpoints: u32,
    anchors: &mut Vec<u32>,
) -> Result<(), Error> {
    // "Not anchored" is coded as one more checkpoint, so that anchors rise along a segment.
    anchors.resize(bodies.entries.len(), 0);
    anchors.iter_mut().for_each(|anchor| *anchor = checkpoints.min(*anchor));
    let near = |coder: &mut C, model: &mut Number, guess: u32, given: u32| {
        let miss = model.code_signed(coder, i64::from(given) - i64::from(guess));
        u32::try_from(miss.saturating_add(guess.into()))
            .ok()
            .filter(|anchor| *anchor <= checkpoints)
            .ok_or(Error::Corrupt)
    };

    let (mut usual, mut model, mut last) = (usual_by_minute(bodies, anchors), Number::default(), 0);
    for anchor in usual.values_mut() {
        last = near(coder, &mut model, last, *anchor)?;
        *anchor = last;
    }

    let (mut model, mut repeats) = (Number::default(), [Bit::default(); 3]);
    for span in spans(bodies) {
        let mut last = None;
        for entry in span {
            let Entry::Send { minute, .. } = bodies.entries[entry] else { continue };
            let guess = usual[&minute];
            let repeated = last.filter(|last| {
                let context = if *last == checkpoints { 2 } else { usize::from(*last >= guess) };
                repeats[context].code(coder, anchors[entry] == *last)
            });
            anchors[entry] = repeated.map_or_else(|| near(coder, &mut model, guess, anchors[entry]), Ok)?;
            last = Some(anchors[entry]);
        }
    }

    let [mut after_source, mut after_prev] = <[Number; 2]>::default();
    for span in spans(bodies) {
        let mut last = 0;
        for entry in span {
            anchors[entry] = match bodies.entries[entry] {
                Entry::Send { .. } => anchors[entry],
                Entry::Receive { source } if matches!(bodies.entries[source as usize], Entry::Send { .. }) => {
                    near(coder, &mut after_source, last.max(anchors[source as usize]), anchors[entry])?
                }
                _ => near(coder, &mut after_prev, last, anchors[entry])?,
            };
            last = anchors[entry];
        }
    }
    anchors.iter_mut().filter(|anchor| **anchor == checkpoints).for_each(|anchor| *anchor = NONE);
    Ok(coder.check()?)
}

/// The median anchor of the sends of each minute. For a reader, only the minutes mean anything.
fn usual_by_minute(bodies: &Bodies, anchors: &[u32]) -> BTreeMap<u32, u32> {
    let dated = |(entry, anchor): (&Entry, &u32)| {
        if let Entry::Send { minute, .. } = entry { Some((*minute, *anchor)) } else { None }
    };
    let mut sends: Vec<(u32, u32)> = bodies.entries.iter().zip(anchors).filter_map(dated).collect();
    sends.sort_unstable();
    sends.chunk_by(|a, b| a.0 == b.0).map(|minute| minute[minute.len() / 2]).collect()
}
