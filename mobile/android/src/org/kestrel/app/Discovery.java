package org.kestrel.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import android.content.Context;
import android.net.ConnectivityManager;
import android.net.LinkProperties;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.NetworkRequest;
import android.net.nsd.NsdManager;
import android.net.nsd.NsdServiceInfo;
import android.net.wifi.WifiManager;
import android.util.Log;
import org.kestrel.core.Nearby;
import org.kestrel.core.Program;

/** Passes events between Android's DNS-SD and {@link Nearby}, which makes every decision. */
final class Discovery implements Nearby.Directory, NsdManager.DiscoveryListener {
    private final NsdManager manager;
    private final ConnectivityManager networks;
    /** Without it, Wi-Fi drops multicast up to Android 12, and on later ones whenever the page is closed. */
    private final WifiManager.MulticastLock multicast;
    private final Nearby nearby = new Nearby(this);
    private final Thread follower;
    private final ConnectivityManager.NetworkCallback wifiWatcher = new ConnectivityManager.NetworkCallback() {
        @Override public void onLinkPropertiesChanged(Network network, LinkProperties properties) {
            nearby.networksChanged();
        }

        @Override public void onLost(Network network) {
            nearby.networksChanged();
        }
    };
    private Registration registration;
    private NsdManager.ResolveListener resolution;
    private volatile boolean isSearching = true;

    Discovery(Context context, final Program program) {
        manager = context.getSystemService(NsdManager.class);
        networks = context.getSystemService(ConnectivityManager.class);
        networks.registerNetworkCallback(new NetworkRequest.Builder().addTransportType(NetworkCapabilities.TRANSPORT_WIFI).build(), wifiWatcher);
        multicast = context.getApplicationContext().getSystemService(WifiManager.class).createMulticastLock("kestrel");
        multicast.acquire();
        follower = new Thread("nearby") {
            @Override public void run() {
                try {
                    nearby.follow(program);
                } catch (InterruptedException stopped) {
                    withdraw();
                }
            }
        };
        follower.start();
        manager.discoverServices(Nearby.SERVICE, NsdManager.PROTOCOL_DNS_SD, this);
    }

    void stop() {
        follower.interrupt();
        if (isSearching) manager.stopServiceDiscovery(this);
        networks.unregisterNetworkCallback(wifiWatcher);
        multicast.release();
    }

    @Override public void announce(String name, int port, String network) {
        withdraw();
        NsdServiceInfo service = service(name);
        service.setPort(port);
        service.setAttribute(Nearby.NETWORK, network);
        registration = new Registration();
        manager.registerService(service, NsdManager.PROTOCOL_DNS_SD, registration);
    }

    @Override public void resolve(final String name) {
        resolution = new NsdManager.ResolveListener() {
            @Override public void onServiceResolved(NsdServiceInfo service) {
                byte[] network = service.getAttributes().get(Nearby.NETWORK);
                nearby.resolved(name, service.getHost(), service.getPort(), network == null ? null : new String(network, UTF_8));
            }

            @Override public void onResolveFailed(NsdServiceInfo service, int error) {
                nearby.notResolved(name);
            }
        };
        manager.resolveService(service(name), resolution);
    }

    /** That came with API 34. An older system refuses every later name, and the program then finds its peers by broadcast. */
    @Override public void stopResolving() {
        try {
            NsdManager.class.getMethod("stopServiceResolution", NsdManager.ResolveListener.class).invoke(manager, resolution);
        } catch (ReflectiveOperationException error) {
            Log.w("kestrel", "cannot stop looking for a phone that has left: " + error);
        }
    }

    @Override public void onServiceFound(NsdServiceInfo service) {
        nearby.found(service.getServiceName());
    }

    @Override public void onServiceLost(NsdServiceInfo service) {
        nearby.lost(service.getServiceName());
    }

    @Override public void onStartDiscoveryFailed(String type, int error) {
        isSearching = false;
        Log.e("kestrel", "cannot look for phones nearby: error " + error);
    }

    @Override public void onStopDiscoveryFailed(String type, int error) {}

    @Override public void onDiscoveryStarted(String type) {}

    @Override public void onDiscoveryStopped(String type) {}

    private void withdraw() {
        if (registration != null && !registration.hasFailed) manager.unregisterService(registration);
        registration = null;
    }

    private static NsdServiceInfo service(String name) {
        NsdServiceInfo service = new NsdServiceInfo();
        service.setServiceName(name);
        service.setServiceType(Nearby.SERVICE);
        return service;
    }

    private static final class Registration implements NsdManager.RegistrationListener {
        volatile boolean hasFailed;

        @Override public void onRegistrationFailed(NsdServiceInfo service, int error) {
            hasFailed = true;
            Log.e("kestrel", "cannot announce this phone: error " + error);
        }

        @Override public void onUnregistrationFailed(NsdServiceInfo service, int error) {}

        @Override public void onServiceRegistered(NsdServiceInfo service) {}

        @Override public void onServiceUnregistered(NsdServiceInfo service) {}
    }
}
