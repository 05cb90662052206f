package android.webkit;

/** Names a class that Debian's android.jar is too old to have. Only the compiler reads this, and the app uses the phone's own. */
public abstract class RenderProcessGoneDetail {}
