<configuration>
  <conversionRule conversionWord="simulatedTime" class="io.epochlog.simulation.SimulatedTimeConverter"/>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%10simulatedTime %-5level %logger{0}: %message%n</pattern>
    </encoder>
  </appender>
  <!-- A replay raises the level. -->
  <root level="OFF">
    <appender-ref ref="console"/>
  </root>
</configuration>
