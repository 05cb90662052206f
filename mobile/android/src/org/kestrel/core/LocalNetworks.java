package org.kestrel.core;

import java.net.Inet4Address;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;

/** The Wi-Fi networks and hotspots that this phone is on. The program must name their interfaces, or mobile data takes its datagrams. */
final class LocalNetworks {
    /** The program takes no more. */
    private static final int MOST = 16;

    private LocalNetworks() {}

    /** As `PUT /v1/nearby/networks` takes them. If the system will not say, there are none, and the default route serves. */
    static String list() {
        List<String> networks = new ArrayList<>();
        try {
            Enumeration<NetworkInterface> all = NetworkInterface.getNetworkInterfaces();
            if (all != null) for (NetworkInterface each : Collections.list(all)) add(each, networks);
        } catch (SocketException refused) {
            return "";
        }
        StringBuilder text = new StringBuilder();
        for (String network : networks.subList(0, Math.min(MOST, networks.size()))) text.append(network).append(',');
        return text.toString();
    }

    /** Mobile data and tunnels have no multicast, or only one neighbour. */
    private static void add(NetworkInterface each, List<String> networks) throws SocketException {
        if (!each.isUp() || each.isLoopback() || each.isPointToPoint() || !each.supportsMulticast()) return;
        for (InterfaceAddress own : each.getInterfaceAddresses()) {
            if (own.getAddress() instanceof Inet4Address && own.getNetworkPrefixLength() > 0 && own.getNetworkPrefixLength() <= 32) {
                networks.add(each.getIndex() + ":" + own.getAddress().getHostAddress() + "/" + own.getNetworkPrefixLength());
            }
        }
    }
}
