//! QUIC's settings. It encrypts, orders and retransmits for us; when to send and when to give up are decided here.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Endpoint, EndpointConfig, RandomConnectionIdGenerator, ServerConfig,
    TransportConfig,
};
use ring::{digest, hmac};

use crate::{DATAGRAM, Error, Gate, tls};

/// The longest that an acknowledgement is delayed.
pub(crate) const ACK_DELAY: Duration = Duration::from_millis(150);
/// At 10 KB/s the usual delay acknowledges every datagram. QUIC cuts this one to the round trip.
const METERED_ACK_DELAY: Duration = Duration::from_millis(700);

/// Long, so that QUIC leaves a lost handshake to `Flight`. The first measurement replaces it.
const FIRST_ROUND_TRIP: Duration = Duration::from_secs(15);

/// How far a lane may run ahead of its reader. This bounds what a peer can make us hold.
const LANE_WINDOW: u32 = 1 << 20;

/// Every datagram carries an id. With a shorter one, a stranger could collect the resets for all of them.
///
/// For ids of up to four bytes quinn counts the possible ones in a `usize`, which overflows on a 32-bit processor. Each end
/// chooses the length of its own ids, so the two lengths work together.
const CONNECTION_ID_BYTES: usize = if usize::BITS > 32 { 4 } else { 5 };

/// After a restart every former peer needs a reset. At quinn's 20 ms, a kiosk's 500 would take 10 s. A reset is smaller than the
/// packet that earns it, so this amplifies nothing.
const RESET_INTERVAL: Duration = Duration::from_millis(1);

/// A listening endpoint, and the settings with which it dials.
pub(crate) fn endpoint(gate: &impl Gate) -> Result<(Endpoint, ClientConfig), Error> {
    let (client, server) = tls::configure(gate)?;
    let ack_delay = if gate.is_metered() { METERED_ACK_DELAY } else { ACK_DELAY };
    let mut server = ServerConfig::with_crypto(Arc::new(server));
    server.transport_config(transport(ack_delay));
    let mut client = ClientConfig::new(Arc::new(client));
    client.transport_config(transport(ack_delay));

    // The same key after a restart lets us answer a stale packet with a reset that its sender believes.
    let secret = digest::digest(&digest::SHA256, &[&gate.prove(&[0; 32]), gate.reset_salt()].concat());
    let mut config = EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, secret.as_ref())));
    config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)));
    config.min_reset_interval(RESET_INTERVAL);
    // The bit tells QUIC from probes.
    config.grease_quic_bit(false);

    let endpoint = Endpoint::new(Arc::new(config), Some(Arc::new(server)), false, None);
    Ok((endpoint, client))
}

fn transport(ack_delay: Duration) -> Arc<TransportConfig> {
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(15u32.into()).reordering_threshold(1u32.into()).max_ack_delay(Some(ack_delay));

    let mut config = TransportConfig::default();
    config
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams((crate::LANES as u32).into())
        .stream_receive_window(LANE_WINDOW.into())
        .datagram_receive_buffer_size(Some(DATAGRAM))
        .max_idle_timeout(None)
        .initial_rtt(FIRST_ROUND_TRIP)
        .initial_mtu(DATAGRAM as u16)
        // Otherwise a burst of loss is taken for a narrow path, and datagrams shrink for good.
        .min_mtu(DATAGRAM as u16)
        .mtu_discovery_config(None)
        .ack_frequency_config(Some(acks))
        .congestion_controller_factory(Arc::new(OpenWindow));
    Arc::new(config)
}

/// Cuts a stateless reset to the least size, which is too small to earn a reset in return. Otherwise two ends that
/// have both forgotten a link bounce resets to and fro, each a little shorter. Other datagrams are left alone.
pub(crate) fn shorten_reset(datagram: &mut Vec<u8>) {
    const HEAD: usize = 5;
    const TOKEN: usize = 16;
    if datagram.len() > HEAD + TOKEN && datagram[0] & 0x80 == 0 {
        datagram.drain(HEAD..datagram.len() - TOKEN);
    }
}

/// Leaves congestion to the pacer. A window that closed would hold back acknowledgements as well as data.
struct OpenWindow;

impl ControllerFactory for OpenWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

impl Controller for OpenWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        // Above 32 bits, quinn's own pacing is off as well.
        1 << 40
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
