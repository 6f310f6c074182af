<!-- A history's trace says what happened. The product's own log would only repeat its simulated failures. -->
<configuration>
  <root level="OFF"/>
</configuration>
