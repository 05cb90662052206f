//! Whether the mesh is wide, judged by how few of the new blocks were signed nearby.
//!
//! In a small mesh, telling everybody everything at once is cheap, and beats the way through the ledger by seconds.
//! In a wide one it does not get far before the checkpoint has overtaken it.

/// It judges afresh after so many new blocks.
const SAMPLE: u32 = 128;
/// In a wide mesh, fewer than one in so many is near news. That is from about a hundred phones up.
const ONE_IN: u32 = 3;

#[derive(Default)]
pub(super) struct Extent {
    /// How many blocks had come when it last judged, and how much near news there has been since.
    blocks: u32,
    near: u32,
    is_wide: bool,
}

impl Extent {
    pub fn count_near(&mut self) {
        self.near = self.near.saturating_add(1);
    }

    pub fn is_wide(&mut self, blocks: u32) -> bool {
        let new = blocks.saturating_sub(self.blocks);
        if new >= SAMPLE {
            *self = Self { blocks, near: 0, is_wide: self.near < new / ONE_IN };
        }
        self.is_wide
    }
}
