<vector xmlns:android="http://schemas.android.com/apk/res/android" android:width="24dp" android:height="24dp" android:viewportWidth="32" android:viewportHeight="32">
  <path android:fillColor="#ffffff" android:pathData="@string/bird"/>
</vector>
