package org.kestrel.core;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Joins the system's DNS-SD to the program, which Android does not let list the network interfaces. The program chooses the
 * name to announce and whom to dial, so a phone and a node with `--discover` find each other.
 */
public final class Nearby {
    public static final String SERVICE = "_kestrel._udp";
    public static final String NETWORK = "network";

    /** The system's DNS-SD. */
    public interface Directory {
        /** Replaces any earlier announcement. `network` is the value of the attribute {@link #NETWORK}. */
        void announce(String name, int port, String network);

        /** Leads to a call of {@link Nearby#resolved} or {@link Nearby#notResolved}, or to none if that phone has left. */
        void resolve(String name);

        /** Gives up the name that is being resolved, if the system can. */
        void stopResolving();
    }

    private static final int MOST_SERVICES = 64;
    /** The program forgets a phone that it could not link to. */
    private static final long REPEAT_MS = 30_000;
    private static final long RETRY_MS = 2_000;
    /** Android never gives up a name by itself. */
    private static final long RESOLVE_NS = TimeUnit.SECONDS.toNanos(5);

    private final Directory directory;
    /** By name: the query that tells the program of it, or null until it is resolved. */
    private final Map<String, String> services = new LinkedHashMap<>();
    /** Android resolves one name at a time. This is the first. */
    private final List<String> unresolved = new ArrayList<>();
    private long resolvingSince;
    private String announced;
    private boolean hasNews;

    public Nearby(Directory directory) {
        this.directory = directory;
    }

    public synchronized void found(String name) {
        if (!services.containsKey(name) && services.size() == MOST_SERVICES) lost(services.keySet().iterator().next());
        if (!services.containsKey(name)) services.put(name, null);
        if (unresolved.contains(name)) return;
        unresolved.add(name);
        if (unresolved.size() == 1) resolveFirst();
    }

    public synchronized void lost(String name) {
        services.remove(name);
        if (unresolved.indexOf(name) == 0) giveUp();
        else unresolved.remove(name);
    }

    /** Anybody can announce anything, so none of this is trusted. */
    public synchronized void resolved(String name, InetAddress host, int port, String network) {
        if (services.containsKey(name) && host instanceof Inet4Address && port > 0 && port < 65536 && network != null) {
            services.put(name, "name=" + escape(name) + "&address=" + host.getHostAddress() + ":" + port + "&network=" + escape(network));
            noteNews();
        }
        notResolved(name);
    }

    /** An answer may come after its name was given up. */
    public synchronized void notResolved(String name) {
        if (unresolved.indexOf(name) != 0) return;
        unresolved.remove(0);
        if (!unresolved.isEmpty()) resolveFirst();
    }

    /** The phone has joined or left a network. */
    public void networksChanged() {
        noteNews();
    }

    private void resolveFirst() {
        resolvingSince = System.nanoTime();
        directory.resolve(unresolved.get(0));
        notifyAll();
    }

    private void giveUp() {
        directory.stopResolving();
        notResolved(unresolved.get(0));
    }

    /** Keeps the program and the directory in step, until the thread is interrupted. */
    public void follow(Program program) throws InterruptedException {
        program.onStart(new Runnable() {
            @Override public void run() {
                noteNews();
            }
        });
        while (true) {
            Api api = program.api();
            awaitNews(api != null && exchange(api) ? REPEAT_MS : RETRY_MS);
        }
    }

    /** False if the program does not answer, as before its key is enrolled. */
    boolean exchange(Api api) {
        try {
            String announcement = api.call("GET", "nearby");
            if (!announcement.equals(announced)) {
                directory.announce(field(announcement, "name"), Integer.parseInt(field(announcement, "port")), field(announcement, NETWORK));
                announced = announcement;
            }
            api.call("PUT", "nearby/networks?networks=" + LocalNetworks.list());
            for (String query : queries()) api.call("POST", "nearby?" + query);
            return true;
        } catch (IOException error) {
            return false;
        }
    }

    /** A name that could not be resolved is tried again. */
    private synchronized List<String> queries() {
        List<String> queries = new ArrayList<>();
        for (String name : new ArrayList<>(services.keySet())) {
            String query = services.get(name);
            if (query == null) found(name);
            else queries.add(query);
        }
        return queries;
    }

    private synchronized void noteNews() {
        hasNews = true;
        notifyAll();
    }

    /** Meanwhile it gives up each name that takes too long. */
    private synchronized void awaitNews(long milliseconds) throws InterruptedException {
        long end = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(milliseconds);
        for (long now = System.nanoTime(); !hasNews && now - end < 0; now = System.nanoTime()) {
            long patience = unresolved.isEmpty() ? Long.MAX_VALUE : resolvingSince + RESOLVE_NS - now;
            if (patience <= 0) giveUp();
            else TimeUnit.NANOSECONDS.timedWait(this, Math.min(patience, end - now));
        }
        hasNews = false;
    }

    /** The program's answer has only digits and letters, and a desktop JVM has no JSON parser. */
    private static String field(String json, String name) throws IOException {
        Matcher field = Pattern.compile('"' + name + "\":\"?(\\w+)").matcher(json);
        if (!field.find()) throw new IOException("the answer has no " + name);
        return field.group(1);
    }

    private static String escape(String text) {
        try {
            return URLEncoder.encode(text, "UTF-8");
        } catch (IOException impossible) {
            throw new AssertionError(impossible);
        }
    }
}
