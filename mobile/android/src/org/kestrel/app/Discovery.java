package org.kestrel.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import android.net.nsd.NsdManager;
import android.net.nsd.NsdServiceInfo;
import android.util.Log;
import org.kestrel.core.Nearby;
import org.kestrel.core.Program;

/** Passes events between Android's DNS-SD and {@link Nearby}, which makes every decision. */
final class Discovery implements Nearby.Directory, NsdManager.DiscoveryListener {
    private final NsdManager manager;
    private final Nearby nearby = new Nearby(this);
    private final Thread follower;
    private Registration registration;
    private volatile boolean isSearching = true;

    Discovery(NsdManager manager, final Program program) {
        this.manager = manager;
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
    }

    @Override public void announce(String name, int port, String network) {
        withdraw();
        NsdServiceInfo service = service(name);
        service.setPort(port);
        service.setAttribute(Nearby.NETWORK, network);
        registration = new Registration();
        manager.registerService(service, NsdManager.PROTOCOL_DNS_SD, registration);
    }

    @Override public void resolve(String name) {
        manager.resolveService(service(name), new NsdManager.ResolveListener() {
            @Override public void onServiceResolved(NsdServiceInfo service) {
                byte[] network = service.getAttributes().get(Nearby.NETWORK);
                nearby.resolved(service.getHost(), service.getPort(), network == null ? null : new String(network, UTF_8));
            }

            @Override public void onResolveFailed(NsdServiceInfo service, int error) {
                nearby.notResolved();
            }
        });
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
