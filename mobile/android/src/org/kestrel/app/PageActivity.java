package org.kestrel.app;

import android.Manifest;
import android.app.Activity;
import android.content.ActivityNotFoundException;
import android.content.Intent;
import android.content.pm.PackageManager;
import android.net.Uri;
import android.os.Build;
import android.os.Bundle;
import android.os.Handler;
import android.view.Gravity;
import android.view.WindowManager;
import android.webkit.PermissionRequest;
import android.webkit.RenderProcessGoneDetail;
import android.webkit.ValueCallback;
import android.webkit.WebChromeClient;
import android.webkit.WebResourceError;
import android.webkit.WebResourceRequest;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import android.widget.TextView;
import org.kestrel.core.Api;
import org.kestrel.core.Program;

/** Shows the program's own page, which has every screen from enrolment on. */
public final class PageActivity extends Activity implements Runnable {
    private static final long LOOK_EVERY_MS = 300;
    /** What an answer from the system is about. */
    private static final int CAMERA = 0, NOTICES = 1, PICKED = 2, PHOTOGRAPHED = 3;
    private static final int FIRST_API_THAT_ASKS_FOR_NOTICES = 33;

    private final Handler handler = new Handler();
    private WebView web;
    private TextView message;
    /** The run whose page is shown. */
    private Api shown;
    private PermissionRequest cameraRequest;
    private ValueCallback<Uri[]> photoRequest;

    @Override protected void onCreate(Bundle state) {
        super.onCreate(state);
        // Another phone may be scanning this screen.
        getWindow().addFlags(WindowManager.LayoutParams.FLAG_KEEP_SCREEN_ON);
        createWebView();
        message = new TextView(this);
        message.setGravity(Gravity.CENTER);
        setContentView(message);
        if (state == null && Build.VERSION.SDK_INT >= FIRST_API_THAT_ASKS_FOR_NOTICES) {
            requestPermissions(new String[] {"android.permission.POST_NOTIFICATIONS"}, NOTICES);
        }
    }

    private void createWebView() {
        web = new WebView(this);
        web.getSettings().setJavaScriptEnabled(true);
        web.getSettings().setDomStorageEnabled(true);
        web.getSettings().setAllowFileAccess(false);
        web.getSettings().setMediaPlaybackRequiresUserGesture(false);
        web.setWebViewClient(new Navigation());
        web.setWebChromeClient(new Pictures());
    }

    @Override protected void onResume() {
        super.onResume();
        startService(new Intent(this, MeshService.class));
        web.onResume();
        web.resumeTimers();
        run();
    }

    /** A page that went on polling would keep the links from resting. */
    @Override protected void onPause() {
        handler.removeCallbacks(this);
        MeshService.stayAwake(this);
        web.pauseTimers();
        web.onPause();
        super.onPause();
    }

    @Override protected void onDestroy() {
        web.destroy();
        super.onDestroy();
    }

    /** Shows the page of the program's present run, or why there is none. */
    @Override public void run() {
        Program program = MeshService.program(this);
        Api api = program.api();
        if (api == null) {
            String failure = program.failure();
            message.setText(failure == null ? getString(R.string.starting) : getString(R.string.failed) + "\n\n" + failure);
            if (web.getParent() != null) setContentView(message);
        } else if (shown == null || !shown.page().equals(api.page())) {
            web.loadUrl(api.page());
            setContentView(web);
        }
        shown = api;
        handler.postDelayed(this, LOOK_EVERY_MS);
    }

    @Override public void onBackPressed() {
        if (shown != null && web.canGoBack()) web.goBack();
        else moveTaskToBack(true);
    }

    @Override public void onRequestPermissionsResult(int code, String[] permissions, int[] results) {
        if (code != CAMERA || cameraRequest == null) return;
        if (results.length > 0 && results[0] == PackageManager.PERMISSION_GRANTED) {
            cameraRequest.grant(new String[] {PermissionRequest.RESOURCE_VIDEO_CAPTURE});
        } else {
            cameraRequest.deny();
        }
        cameraRequest = null;
    }

    @Override protected void onActivityResult(int code, int result, Intent data) {
        boolean hasPhoto = code == PHOTOGRAPHED && result == RESULT_OK;
        Uri[] files = hasPhoto ? new Uri[] {PhotoProvider.PHOTO} : WebChromeClient.FileChooserParams.parseResult(result, data);
        if (photoRequest != null) photoRequest.onReceiveValue(files);
        photoRequest = null;
    }

    private final class Navigation extends WebViewClient {
        @Override public boolean shouldOverrideUrlLoading(WebView view, String url) {
            return shown == null || !shown.serves(url);
        }

        /** The token is written a moment before the port accepts connections. */
        @Override public void onReceivedError(WebView view, WebResourceRequest request, WebResourceError error) {
            if (request.isForMainFrame()) shown = null;
        }

        /** Unless this returns true, Android ends the app and its mesh service. It overrides a method of API 26, which Debian lacks. */
        public boolean onRenderProcessGone(WebView view, RenderProcessGoneDetail detail) {
            setContentView(message);
            view.destroy();
            createWebView();
            shown = null;
            cameraRequest = null;
            photoRequest = null;
            return true;
        }
    }

    private final class Pictures extends WebChromeClient {
        @Override public void onPermissionRequest(PermissionRequest request) {
            if (shown == null || !shown.serves(request.getOrigin().toString())) {
                request.deny();
                return;
            }
            cameraRequest = request;
            requestPermissions(new String[] {Manifest.permission.CAMERA}, CAMERA);
        }

        @Override public boolean onShowFileChooser(WebView view, ValueCallback<Uri[]> callback, FileChooserParams wish) {
            // An app that has been refused the camera may not open the camera's app either.
            boolean mayCapture = checkSelfPermission(Manifest.permission.CAMERA) == PackageManager.PERMISSION_GRANTED;
            try {
                if (wish.isCaptureEnabled() && mayCapture) startActivityForResult(PhotoProvider.capture(PageActivity.this), PHOTOGRAPHED);
                else startActivityForResult(wish.createIntent(), PICKED);
            } catch (ActivityNotFoundException noGallery) {
                return false;
            }
            photoRequest = callback;
            return true;
        }
    }
}
