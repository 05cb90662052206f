//! A fuzzer's bytes, read as choices. Once they run out, every choice is zero.

pub struct Input<'a>(pub &'a [u8]);

/// The numbers at which arithmetic goes wrong.
const EDGES: [u64; 8] = [0, 1 << 16, (1 << 31) - 1, 1 << 31, (1 << 32) - 2, (1 << 32) - 1, (1 << 63) - 1, u64::MAX];

impl Input<'_> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub fn below(&mut self, limit: usize) -> usize {
        let high = if limit > 256 { self.byte() } else { 0 };
        usize::from(u16::from_be_bytes([high, self.byte()])) % limit.max(1)
    }

    pub fn edge(&mut self) -> u64 {
        EDGES[self.below(EDGES.len())]
    }

    /// Changes one thing. Swapping a varint for another keeps postcard's structure, so the change gets past it.
    pub fn mutate(&mut self, bytes: &mut Vec<u8>) {
        if bytes.is_empty() {
            return bytes.push(self.byte());
        }
        let at = self.below(bytes.len());
        let end = bytes.len().min(at + 1 + self.below(64));
        match self.below(8) {
            0 | 1 => bytes[at] ^= 1 << self.below(8),
            2 => bytes[at] = self.byte(),
            3 | 4 => {
                let digits = bytes[at..].iter().position(|byte| *byte < 0x80).unwrap_or(0);
                bytes.splice(at..=at + digits, postcard::to_stdvec(&self.edge()).unwrap());
            }
            5 => bytes[at..end].fill(self.byte()),
            6 => bytes.truncate(at),
            _ => {
                let (copy, to) = (bytes[at..end].to_vec(), self.below(bytes.len()));
                bytes.splice(to..to, copy);
            }
        }
    }
}
