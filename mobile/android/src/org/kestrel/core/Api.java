package org.kestrel.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URL;

/** One run's page and HTTP API. */
public final class Api {
    private static final int PATIENCE_MS = 5_000;

    private final String origin;
    private final String token;

    Api(String address, String token) {
        this.origin = "http://" + address + "/";
        this.token = token;
    }

    /** The link that opens the page. It changes with each run. */
    public String page() {
        return origin + "#token=" + token;
    }

    /** Whether a URL is the program's own. No other may be shown, or be lent the camera. */
    public boolean serves(String url) {
        return url.startsWith(origin);
    }

    /** Calls `/v1/PATH` with no body, and returns the JSON of a 2xx answer. */
    String call(String method, String path) throws IOException {
        HttpURLConnection connection = (HttpURLConnection) new URL(origin + "v1/" + path).openConnection(Proxy.NO_PROXY);
        connection.setRequestMethod(method);
        connection.setRequestProperty("Authorization", "Bearer " + token);
        connection.setConnectTimeout(PATIENCE_MS);
        connection.setReadTimeout(PATIENCE_MS);
        try (BufferedReader answer = new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8))) {
            return answer.readLine();
        } finally {
            connection.disconnect();
        }
    }
}
