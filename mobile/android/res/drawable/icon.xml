<vector xmlns:android="http://schemas.android.com/apk/res/android" android:width="48dp" android:height="48dp" android:viewportWidth="32" android:viewportHeight="32">
  <path android:fillColor="#0a2f6b" android:pathData="M0 0h32v32H0z"/>
  <path android:fillColor="#ffffff" android:pathData="@string/bird"/>
</vector>
