package org.kestrel.core;

import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

        /** Must lead to one call of {@link Nearby#resolved} or {@link Nearby#notResolved}. */
        void resolve(String name);
    }

    private static final int MOST_SERVICES = 64;
    /** The program forgets a phone that it could not link to. */
    private static final long REPEAT_MS = 30_000;
    private static final long RETRY_MS = 2_000;

    private final Directory directory;
    /** By name: the query that tells the program of it, or null until it is resolved. */
    private final Map<String, String> services = new LinkedHashMap<>();
    /** Android resolves one name at a time. This is the first. */
    private final List<String> unresolved = new ArrayList<>();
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
        if (unresolved.size() == 1) directory.resolve(name);
    }

    public synchronized void lost(String name) {
        services.remove(name);
        if (unresolved.indexOf(name) > 0) unresolved.remove(name);
    }

    /** Anybody can announce anything, so none of this is trusted. */
    public synchronized void resolved(InetAddress host, int port, String network) {
        String name = unresolved.get(0);
        if (services.containsKey(name) && host instanceof Inet4Address && port > 0 && port < 65536 && network != null) {
            services.put(name, "name=" + escape(name) + "&address=" + host.getHostAddress() + ":" + port + "&network=" + escape(network));
            noteNews();
        }
        notResolved();
    }

    public synchronized void notResolved() {
        unresolved.remove(0);
        if (!unresolved.isEmpty()) directory.resolve(unresolved.get(0));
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

    private synchronized void awaitNews(long milliseconds) throws InterruptedException {
        if (!hasNews) wait(milliseconds);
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
